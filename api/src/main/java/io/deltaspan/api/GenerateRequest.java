package io.deltaspan.api;

/** Submits the load of a generated graph; {@code model} is transport or kronecker. */
public record GenerateRequest(String name, String model, int scale, long seed) {}
