/**
 * The tasks that hold state: the owners of keys, and the partial tasks over which hot keys are
 * split.
 */
package dev.braid.core.aggregate;
