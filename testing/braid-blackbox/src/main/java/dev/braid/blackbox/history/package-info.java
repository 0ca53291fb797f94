/** The entries of a history, and their files. Times are on the recorder's clock. */
package dev.braid.blackbox.history;
