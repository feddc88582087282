/** The checks that every kind of table passes after its rows are parsed. */
package io.deltaspan.tables.validation;
