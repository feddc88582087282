package io.deltaspan.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link ExpectedFailure} for plain and parameterized tests. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    requireFailure(
        invocation, invocationContext.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void requireFailure(Invocation<@Nullable Void> invocation, String description)
      throws Throwable {
    if (description.isBlank()) {
      throw new IllegalArgumentException("the value of @ExpectedFailure must not be blank");
    }
    try {
      invocation.proceed();
    } catch (AssertionError failure) {
      if (!String.valueOf(failure.getMessage()).contains(description)) {
        throw failure;
      }
      System.out.println("expected failure: " + failure.getMessage());
      return;
    }
    throw new AssertionError(
        "the test passed although \"%s\" is expected to fail; remove @ExpectedFailure and the line under \"Known issues\" in README.md"
            .formatted(description));
  }
}
