/** A node's secrets, and the certificates and TLS settings that follow from them. */
package dev.braid.server.security;
