/** The object store, as the state machines see it. */
package dev.braid.state.object;
