package io.deltaspan.api;

/** Submits the load of a generated graph; {@code model} names its shape, such as transport. */
public record GenerateRequest(String name, String model, int scale, long seed) {}
