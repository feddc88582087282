/** Graph algorithms that run on all workers and know no sockets or files. */
package io.deltaspan.engine;
