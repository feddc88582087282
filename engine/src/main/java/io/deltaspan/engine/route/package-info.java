/** The routes of many pairs at once, recovered from stored distances a cell at a time. */
package io.deltaspan.engine.route;
