package io.deltaspan.format.snapshot;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.format.WeightFormat;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A non-negative number that each edge has beside its weight. It serves both directions.
 *
 * @param format no sum over distinct edges overflows it; doubles always have exact sums
 * @param maxValue at least every value, in {@code format}
 * @param span with doubles, the sparse counts of a {@code WeightSpan} that covers all values
 */
public record EdgeAttribute(
    String name,
    WeightFormat format,
    long maxValue,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SortedMap<Integer, Long> span) {}
