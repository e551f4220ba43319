# Concurrent list operations on cleanup.policy lost one of them

Script: `cleanup-policy-update-lost`. Found by an independent model tester of clients and connectors, from a lead.

APPEND `compact` and SUBTRACT `delete` from two regions both succeeded and left an empty policy, in 8 of 8 pairs. Each broker computed the new list from its image and sent it as a plain value.

The request now names the value that it was computed from. The controller refuses it if the topic has another, and the broker refreshes its metadata and computes again. Sending the operation itself was rejected, because a controller of 0.2.0 would ignore the new field and acknowledge no change; with this form it behaves as before.

Tests: `AdminTest.aListOperationDoesNotUndoAConcurrentChange`, and `MetadataTest` for the controller's refusal.
