package io.deltaspan.api;

import org.jspecify.annotations.Nullable;

/**
 * Asks whether an existing snapshot is what a load by the same user would make.
 *
 * @param load the load's options and, without {@code contentDigest}, its paths to import. With it,
 *     a derivation lists each file's name and change
 * @param contentDigest the digest of the files that the load would upload
 * @param allowMissingFingerprint whether to accept a snapshot whose input was not recorded
 */
public record LoadComparison(
    LoadRequest load, @Nullable String contentDigest, @Nullable Boolean allowMissingFingerprint) {}
