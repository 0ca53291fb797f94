/** The worker's cache of stored segments on its local disk. */
package dev.braid.connectors.cache;
