/** One contract for the directory store, the simulation's store and S3 on a real MinIO server. */
package dev.braid.systemtests.storage;
