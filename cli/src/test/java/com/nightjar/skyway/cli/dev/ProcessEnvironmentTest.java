package com.nightjar.skyway.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs commands as processes in unusual environments. */
@Timeout(120)
class ProcessEnvironmentTest {
  private static final Path HOME = Path.of(System.getProperty("skyway.home"));

  @Test
  void refusesArgumentThatTheLocaleCannotDecode() throws Exception {
    ProcessBuilder builder =
        NodeProcess.createCommand(List.of("token", "--cluster=absent", "--operator"));
    builder.command().addAll(0, List.of("bash", "-c", "exec \"$@\" $'Z\\xc3\\xbcrich'", "bash"));
    builder.environment().put("LC_ALL", "C");
    assertThat(runProcess(builder)).contains("is not valid in the locale's encoding");
  }

  @Test
  void writesAsciiDigitsInArabicLocale() throws Exception {
    ProcessBuilder builder =
        NodeProcess.createCommand(
            List.of("token", "--cluster=absent", "--operator=acme", "--hours=0"));
    builder.command().addAll(1, List.of("-Duser.language=ar", "-Duser.country=EG"));
    assertThat(runProcess(builder)).contains("--hours is 0, expected 1 to");
  }

  /** Another architecture's library fails to load, as one in a noexec directory does. */
  @Test
  void namesRemedyWhenNativeLibraryCannotBeLoaded() throws Exception {
    ProcessBuilder builder =
        NodeProcess.createCommand(List.of("node", "--cluster=absent", "--name=a", "--data=absent"));
    builder.command().add(1, "-Dos.arch=s390x");

    assertThat(runProcess(builder))
        .contains("is mounted noexec, set JAVA_OPTS")
        .doesNotContain("\tat ");
  }

  @Test
  void launcherCountsProcessorsWithoutOpenMpVariables() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            "bash",
            "-c",
            "source <(sed -n '/^count_processors/,/^}/p' \"$0\"); count_processors; exit 1",
            HOME.resolve("bin/count-processors.sh").toString());
    builder.environment().put("OMP_NUM_THREADS", "9999");

    assertThat(Integer.parseInt(runProcess(builder).strip())).isLessThan(9999);
  }

  @Test
  void systemdUnitWaitsForClockSynchronization() throws Exception {
    assertThat(Files.readAllLines(HOME.resolve("deploy/skyway@.service")))
        .anyMatch(line -> line.matches("Wants=.*chrony-wait.service.*"))
        .anyMatch(line -> line.matches("After=.*time-sync.target.*"));
  }

  private static String runProcess(ProcessBuilder builder) throws Exception {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).isNotZero();
    return output;
  }
}
