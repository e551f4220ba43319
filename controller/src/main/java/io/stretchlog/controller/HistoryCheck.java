package io.stretchlog.controller;

import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataHistory.Relation;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Wire;

/**
 * Refuses the requests of a node whose metadata is of another history. A controller is refused with
 * {@link ControllerError#CONFLICT}, which stops it. A broker keeps serving its own copy, which a
 * recovery of the controllers may need.
 */
final class HistoryCheck {
  private HistoryCheck() {}

  /** For any controller, whose {@code image} may be older than the sender's. */
  static ControllerResult checkSender(
      MetadataImage image, int nodeId, boolean isController, Wire.ControllerRequest request) {
    Relation relation = image.compareCopy(request.getPosition());
    if (isController && (relation == Relation.SUPERSEDED || relation == Relation.DIVERGED)) {
      return new ControllerResult(
          ControllerError.CONFLICT,
          "the data directory of controller %d predates a recovery of the controllers, or a restore or a second init of the cluster. Move its content away to rejoin with an empty disk"
              .formatted(nodeId));
    }
    if (image.mustMergeCopy(request.getPosition())) {
      return new ControllerResult(
          ControllerError.UNAVAILABLE,
          "the metadata of broker %d is newer than the copy from which the controllers were recovered. Their leader merges its placements first"
              .formatted(nodeId));
    }
    return relation == Relation.DIVERGED
        ? new ControllerResult(
            ControllerError.UNAVAILABLE,
            "the metadata of broker %d is not of the controllers' history. If init was repeated on their disks, restart them on empty directories and run recover-controllers. If the cluster was restored without this broker, move the content of its data directory away"
                .formatted(nodeId))
        : ControllerResult.SUCCESS;
  }

  /** For a leader, whose pending {@code image} includes every committed change. */
  static void requireAncestor(
      MetadataImage image, int nodeId, boolean isController, Wire.ControllerRequest request) {
    ControllerResult result = checkSender(image, nodeId, isController, request);
    if (!result.isSuccess()) {
      throw new RequestException(result.error(), result.message());
    }
    if (image.getVersion() > 0 && image.compareCopy(request.getPosition()) == Relation.AHEAD) {
      throw new RequestException(
          ControllerError.UNAVAILABLE,
          "node %d has newer metadata than the controller's version %d. Either that controller no longer leads, or it was restored from a backup"
              .formatted(nodeId, image.getVersion()));
    }
  }
}
