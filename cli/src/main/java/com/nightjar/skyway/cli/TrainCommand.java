package com.nightjar.skyway.cli;

import com.nightjar.skyway.warmup.Training;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Hidden, because users run {@code bin/train}, which installs the result. */
@Command(name = "train", hidden = true, description = "The training run of bin/train.")
final class TrainCommand implements Callable<Integer> {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(60);

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "A directory for temporary files.")
  private Path directory;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    long answerCount = Training.runTraining(directory, TIME_LIMIT);
    spec.commandLine().getOut().println("The training run got " + answerCount + " answers.");
    return answerCount > 0 ? 0 : 1;
  }
}
