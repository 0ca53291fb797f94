/** Starts a job from another one's state: its definition, its base checkpoints and its gaps. */
package dev.braid.core.origin;
