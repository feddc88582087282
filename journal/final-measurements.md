# The final measurements of 0.3.0

The raw runs behind [Performance](../docs/performance.md). [Earlier measurements](earlier-measurements.md) has those that they replace.
