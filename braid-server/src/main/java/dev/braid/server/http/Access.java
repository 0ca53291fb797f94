package dev.braid.server.http;

/** What a client may do. Each level includes those before it. */
public enum Access {
  PUBLIC,
  READ,
  ADMIN,
  NODE
}
