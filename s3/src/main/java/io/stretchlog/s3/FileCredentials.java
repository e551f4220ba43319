package io.stretchlog.s3;

import io.stretchlog.metadata.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileProperty;

/**
 * The keys in one file, read for each request so that they can be rotated. The SDK's own provider
 * would also follow a profile to a process or to a metadata service.
 */
record FileCredentials(Path file) implements AwsCredentialsProvider {
  private static final String PROFILE_NAME = "default";

  @Override
  public AwsCredentials resolveCredentials() {
    Profile profile = readProfile();
    String keyId = getProperty(profile, ProfileProperty.AWS_ACCESS_KEY_ID);
    String secret = getProperty(profile, ProfileProperty.AWS_SECRET_ACCESS_KEY);
    return profile
        .property(ProfileProperty.AWS_SESSION_TOKEN)
        .<AwsCredentials>map(token -> AwsSessionCredentials.create(keyId, secret, token))
        .orElseGet(() -> AwsBasicCredentials.create(keyId, secret));
  }

  private Profile readProfile() {
    try {
      return ProfileFile.builder()
          .type(ProfileFile.Type.CREDENTIALS)
          .content(Files.readString(file).replace("\uFEFF", ""))
          .build()
          .profile(PROFILE_NAME)
          .orElseThrow(() -> new IllegalArgumentException("it has no [default] profile"));
    } catch (IOException e) {
      throw new ConfigException("cannot read credentials_file " + file + ": " + e);
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new ConfigException("credentials_file " + file + " is invalid: " + e.getMessage());
    }
  }

  private String getProperty(Profile profile, String name) {
    return profile
        .property(name)
        .filter(value -> !value.isEmpty())
        .orElseThrow(() -> new ConfigException("credentials_file " + file + " has no " + name));
  }
}
