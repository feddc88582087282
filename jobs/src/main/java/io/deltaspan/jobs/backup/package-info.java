/** The jobs that create, verify and restore backups; see docs/backups.md. */
package io.deltaspan.jobs.backup;
