/**
 * The sink task, which writes a view's rows to its partitions of a result topic, each version once
 * (R10).
 */
package dev.braid.core.sink;
