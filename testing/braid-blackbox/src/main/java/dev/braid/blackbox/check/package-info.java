/** One offline checker for each promise. */
package dev.braid.blackbox.check;
