# K1619: connections stay authenticated after a change of `password_file`

State: fixed

- **Found by** a model that reviewed the manual.
- **Symptom.** A leaked password kept its open connections after its removal, unlike one of the users file.
- **Cause.** The passwords of the two password files had no validity of their own.
- **Fix.** Each has one, which ends with its line. Two reads of the file must agree, so that a partly written file ends no login.
- **Cost.** The last step of a rotation closes the connections that still use the old password.
- **Tests.** `TestRemovedPasswordEndsOnlyItsLogins`.
