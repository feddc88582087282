/** Files outside the cluster, which all nodes read and write. */
package io.deltaspan.filestore;
