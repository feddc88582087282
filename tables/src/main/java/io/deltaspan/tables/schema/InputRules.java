package io.deltaspan.tables.schema;

/**
 * The input rules of the release that accepted a load. The load's specification stores the name,
 * and it runs only under the same rules. A release that reads valid input as another graph adds a
 * version.
 */
public enum InputRules {
  /** Commit 13cda3d7. Earlier releases stored no version. */
  VERSION_3,
  /** Release 0.3.0. */
  VERSION_4,
  VERSION_5;

  public static final InputRules CURRENT = VERSION_5;
}
