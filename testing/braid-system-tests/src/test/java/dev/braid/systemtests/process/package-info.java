/** Tests of real processes, driven through bin/braid, HTTP and Kafka clients. */
package dev.braid.systemtests.process;
