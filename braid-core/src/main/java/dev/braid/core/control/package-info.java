/** What coordinators and workers share: the control messages, their transport and the timing. */
package dev.braid.core.control;
