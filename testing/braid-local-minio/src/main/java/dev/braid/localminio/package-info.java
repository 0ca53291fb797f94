/** A MinIO server as a child process, for tests and benchmarks. */
package dev.braid.localminio;
