/**
 * The stored formats: object names, run segments and checkpoint objects. Everything here is pure
 * computation on byte arrays. A decoder throws {@code FormatException} for corrupt input.
 */
package dev.braid.state.format;
