/** Server-side exports: jobs that write a result's rows to the export directory. */
package io.deltaspan.jobs.export;
