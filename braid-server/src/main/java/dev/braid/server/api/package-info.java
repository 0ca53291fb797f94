/** The HTTP routes of workers and coordinators, and the requests that nodes make of each other. */
package dev.braid.server.api;
