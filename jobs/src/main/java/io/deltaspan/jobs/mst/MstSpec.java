package io.deltaspan.jobs.mst;

import io.deltaspan.format.WeightFormat;

/** A spanning-forest job. */
public record MstSpec(WeightFormat weightFormat) {}
