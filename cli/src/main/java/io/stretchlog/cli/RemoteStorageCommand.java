package io.stretchlog.cli;

import io.stretchlog.broker.BucketClaim;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stretchlog remote-storage}. */
@Command(name = "remote-storage", description = "Manage a region's bucket.")
final class RemoteStorageCommand {
  @Command(
      name = "claim",
      description = {
        "Test a region's bucket with its credentials, and make this cluster its owner.",
        "Brokers change only a bucket that their cluster owns. After a claim, they copy the objects"
            + " that it lacks from the other regions."
      })
  void claimBucket(
      @Mixin ConfigOption configOption,
      @Option(names = "--region", paramLabel = "R", required = true, description = "The region.")
          String region,
      @Option(
              names = "--replace-owner",
              description =
                  "Take the bucket from its owner, as after a restore. This cluster then deletes"
                      + " the objects of the topics that it lacks.")
          boolean replacesOwner,
      @Mixin Output output)
      throws IOException {
    if (!BucketClaim.claimBucket(configOption.read(), region, replacesOwner)) {
      throw new CommandException(
          "the bucket of region "
              + region
              + " already has an owner. If 'stretchlog status' reports not_owned, and the owner is"
              + " gone for good, pass --replace-owner");
    }
    output.printMessage("This cluster now owns the bucket of region " + region + ".");
  }

  @Command(
      name = "release-deletions",
      description = {
        "Let the running cluster delete objects from before its start.",
        "Never run it for a copy: its original needs those objects."
      })
  void releaseDeletions(
      @Mixin ConfigOption configOption,
      @Option(names = "--region", paramLabel = "R", required = true, description = "The region.")
          String region,
      @Mixin Output output)
      throws IOException {
    if (!BucketClaim.releaseDeletions(configOption.read(), region)) {
      throw new CommandException(
          "the bucket of region "
              + region
              + " holds no deletions of this cluster. 'stretchlog status' shows a hold within about"
              + " 10 s of the brokers' start");
    }
    output.printMessage("The bucket of region " + region + " no longer holds deletions.");
  }
}
