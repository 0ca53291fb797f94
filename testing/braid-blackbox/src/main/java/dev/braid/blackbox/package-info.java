/** The commands of the black-box check, which uses only Braid's command line, HTTP and Kafka. */
package dev.braid.blackbox;
