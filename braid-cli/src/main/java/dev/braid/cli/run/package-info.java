/** {@code braid run}: a job on a JSON Lines file, in one process and without Kafka. */
package dev.braid.cli.run;
