/** The jobs that create, verify and restore backups; see docs/backup-and-recovery.md. */
package io.deltaspan.jobs.backup;
