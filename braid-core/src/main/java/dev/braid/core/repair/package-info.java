/** Decides how failed tasks can run again, and what that loses. */
package dev.braid.core.repair;
