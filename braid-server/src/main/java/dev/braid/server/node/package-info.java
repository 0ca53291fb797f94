/** Workers and coordinators: their options, and the assembly of their parts. */
package dev.braid.server.node;
