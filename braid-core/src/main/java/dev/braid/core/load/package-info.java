/** What workers measure about their tasks and their own speed, and what coordinators keep of it. */
package dev.braid.core.load;
