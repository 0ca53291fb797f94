/** What the training run of the class cache needs beside a local cluster. */
package dev.braid.cli.training;
