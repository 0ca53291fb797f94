/** A worker's memory budget, and its division among purposes, jobs and tasks. */
package dev.braid.base.memory;
