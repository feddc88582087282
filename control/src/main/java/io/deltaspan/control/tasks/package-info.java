/**
 * A node's side of task stages: it derives its tasks from the plan, runs and steals them, writes
 * their parts, and reports to whichever leader asks. docs/task-stages.md has the rules.
 */
package io.deltaspan.control.tasks;
