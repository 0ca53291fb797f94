/**
 * Which task gets which key (R1, R8). Everything here is a pure function of the job and a
 * partition's records, and is therefore part of the stored format.
 */
package dev.braid.core.routing;
