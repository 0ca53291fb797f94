/**
 * The cluster's stored state (coordinators, worker sessions, jobs and task epochs), its changes and
 * their format, and the choice of a worker for each task.
 */
package dev.braid.core.placement;
