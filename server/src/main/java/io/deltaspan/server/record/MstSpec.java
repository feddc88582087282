package io.deltaspan.server.record;

import io.deltaspan.format.WeightFormat;

/** A spanning-forest job. */
public record MstSpec(WeightFormat weightFormat) {}
