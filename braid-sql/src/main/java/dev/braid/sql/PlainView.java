package dev.braid.sql;

/** A CREATE VIEW, whose query becomes a part of each view that selects from it. It has no state. */
record PlainView(String name, Query query) {}
