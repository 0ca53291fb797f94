/** Object stores behind a blocking interface, and their adapter to the event loops. */
package dev.braid.connectors.storage;
