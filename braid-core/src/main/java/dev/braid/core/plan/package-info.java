/** A validated job: its source columns, views and sinks. Plans are stored as JSON. */
package dev.braid.core.plan;
