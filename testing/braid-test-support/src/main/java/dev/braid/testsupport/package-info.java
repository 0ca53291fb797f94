/** Helpers that the tests of several modules share. */
package dev.braid.testsupport;
