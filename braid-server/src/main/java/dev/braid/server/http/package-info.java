/** An HTTP/1.1 server with routing and limits. It knows nothing of jobs. */
package dev.braid.server.http;
