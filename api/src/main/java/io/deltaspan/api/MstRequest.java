package io.deltaspan.api;

/** Submits a minimum spanning forest. */
public record MstRequest(String snapshot) {}
