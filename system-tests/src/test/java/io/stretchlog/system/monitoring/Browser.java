package io.stretchlog.system.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium. It uses the programs on the PATH, and downloads nothing. */
final class Browser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments("--headless", "--window-size=1440,1400")
            .addArguments(
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--no-proxy-server")
            .addArguments(
                "--disable-background-networking", "--disable-component-update", "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to start its sandbox as root.
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .withTimeout(TIMEOUT)
                .build(),
            options);
  }

  void openUrl(String url) {
    driver.get(url);
  }

  String getUrl() {
    return driver.getCurrentUrl();
  }

  /** Waits until the element is visible and contains {@code expected}. */
  void waitForText(String selector, String expected) {
    String script =
        "const element = document.querySelector(arguments[0]); return element?.checkVisibility() ?"
            + " element.textContent : ''";
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat((String) driver.executeScript(script, selector))
                .as(selector)
                .contains(expected));
  }

  int countElements(String selector) {
    return ((Number)
            driver.executeScript("return document.querySelectorAll(arguments[0]).length", selector))
        .intValue();
  }

  /** A {@code widthPixels} of 0 restores the window's size. */
  void setViewportWidth(int widthPixels) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of(
            "width",
            widthPixels,
            "height",
            6 * widthPixels,
            "deviceScaleFactor",
            0,
            "mobile",
            false));
  }

  void executeScript(String script) {
    driver.executeScript(script);
  }

  boolean overflowsHorizontally(String selector) {
    var element = driver.findElement(By.cssSelector(selector));
    return !element.getDomProperty("scrollWidth").equals(element.getDomProperty("clientWidth"));
  }

  void submitText(String selector, String text) {
    driver.findElement(By.cssSelector(selector)).sendKeys(text, Keys.ENTER);
  }

  String getAttribute(String selector, String name) {
    return driver.findElement(By.cssSelector(selector)).getDomAttribute(name);
  }

  void saveScreenshot(Path file) throws IOException {
    Files.write(file, driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("-Dbrowser needs " + name + " on the PATH"));
  }
}
