# A change of the bootstrap user's password succeeded without effect

Script: `bootstrap-password-change-ignored`. Found by an independent model tester of guards and input.

AlterUserScramCredentials returned success for the bootstrap user, and the old password still logged in as a super user. `ClientSecurity` prefers the credential from `password_file`, and `UserHandlers` stored the other one without a check.

Both a change and a deletion are now refused, with a message that names the file. Preferring the stored credential instead would let a user with ALTER on the cluster take over the super user, and would end the file's use as a way back in.

Test: `SecurityTest.refusesToChangeOrDeleteTheBootstrapUsersPassword`. A credential that an earlier release stored under that name becomes active when `bootstrap_user` is removed, and can be deleted then.
