package io.deltaspan.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test runs, and succeeds only if its method throws an
 * {@link AssertionError} whose message contains {@link #value}. Any other outcome fails the build.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
  /** The description of the assertion that shows the bug, as passed to AssertJ's {@code as}. */
  String value();
}
