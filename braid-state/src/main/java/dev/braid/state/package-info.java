/** What a task sees of its store: two tables, and checkpoints of both. */
package dev.braid.state;
