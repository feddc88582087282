package io.deltaspan.server.record;

import io.deltaspan.graph.WeightFormat;

/** A spanning-forest job. */
public record MstSpec(WeightFormat weightFormat) {}
