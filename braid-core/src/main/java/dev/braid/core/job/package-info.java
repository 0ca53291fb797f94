/** A job's tasks and where they run: the types that the control plane and the data plane share. */
package dev.braid.core.job;
