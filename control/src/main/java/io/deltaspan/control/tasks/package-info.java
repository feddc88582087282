/**
 * A node's side of task stages: it derives its tasks from the plan, runs and steals them, writes
 * their parts, and reports to whichever leader asks. See docs/architecture.md.
 */
package io.deltaspan.control.tasks;
