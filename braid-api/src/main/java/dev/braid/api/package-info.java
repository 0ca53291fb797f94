/** Scalar functions and mergeable aggregates that users write in Java and call from SQL. */
package dev.braid.api;
