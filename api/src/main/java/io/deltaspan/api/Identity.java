package io.deltaspan.api;

/** The user on whose behalf a request runs. */
public record Identity(String user, boolean admin) {}
