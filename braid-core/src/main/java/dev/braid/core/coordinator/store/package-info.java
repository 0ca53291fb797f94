/** The cluster's stored state: its format, a coordinator's replica, and its delivery to workers. */
package dev.braid.core.coordinator.store;
