package io.deltaspan.control.model;

/**
 * A user's access token in the catalog.
 *
 * @param hash the SHA-256 of the token, in hexadecimal; the token itself is stored nowhere
 */
public record TokenRecord(String name, String hash, boolean admin, long createdAtMillis) {}
