/** The distances, routes and flows of many pairs, computed on the nodes that store their cells. */
package io.deltaspan.query.routes;
