package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;

import io.deltaspan.testing.HostRequirements;
import java.io.File;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, from the programs on {@code PATH}. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  /** Skips the test if the programs are missing, except in continuous integration. */
  Browser() {
    Optional<File> chromium = findProgram("chromium");
    Optional<File> chromedriver = findProgram("chromedriver");
    HostRequirements.requireFeature(
        chromium.isPresent() && chromedriver.isPresent(), "chromium and chromedriver are on PATH");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.orElseThrow())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1400,1000");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(chromedriver.orElseThrow())
                .build(),
            options);
  }

  private static Optional<File> findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }

  /** Returns the visible text. */
  String readText() {
    return (String) driver.executeScript("return document.body.innerText");
  }

  void waitForText(String expected) {
    waitUntil("the page shows " + expected, () -> readText().contains(expected));
  }

  int countElements(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  void waitForElementCount(String selector, int expectedCount) {
    waitUntil(
        "the page has " + expectedCount + " of " + selector,
        () -> countElements(selector) == expectedCount);
  }

  /** Finds and reads in one script, since a refresh may replace the element in between. */
  String readAttribute(String selector, String name) {
    return (String)
        driver.executeScript(
            "return document.querySelector(arguments[0]).getAttribute(arguments[1])",
            selector,
            name);
  }

  /** Finds and clicks in one script, since a refresh may replace the element in between. */
  void clickElement(String selector) {
    driver.executeScript("document.querySelector(arguments[0]).click()", selector);
  }

  void typeText(String selector, String text) {
    driver.findElement(By.cssSelector(selector)).sendKeys(text);
  }

  @Override
  public void close() {
    driver.quit();
  }
}
