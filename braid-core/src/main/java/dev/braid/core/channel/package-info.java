/** The wire format between tasks, and the batching of their messages per pair of event loops. */
package dev.braid.core.channel;
