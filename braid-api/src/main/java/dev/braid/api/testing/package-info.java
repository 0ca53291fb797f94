/** Checks of the contracts of user-defined functions, for use with any test framework. */
package dev.braid.api.testing;
