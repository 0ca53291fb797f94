/** The tasks of one event loop, and their interface to the worker around them. */
package dev.braid.core.host;
