/**
 * The dashboard's static files. The page itself is plain HTML, CSS and JavaScript modules in this
 * package's resources, and gets its data from the public HTTP routes.
 */
package dev.braid.server.dashboard;
