package io.deltaspan.control.catalog;

/** What an unfinished job backs up, and the id that it has claimed in its location. */
public record CapturedBackup(String backupId, CatalogContents contents) {}
