package io.deltaspan.api;

/** Creates a token for the user {@code name}. An {@code admin} may do all that root may. */
public record TokenRequest(String name, boolean admin) {}
