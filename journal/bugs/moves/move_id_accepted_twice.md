# A move id was accepted twice

**Status:** fixed.

**Found by:** model-run testing of the operator's commands.

**Symptom:** After the owner's restart, a second `seed` with the id of a move whose destination was down succeeded, and
that move could not be aborted.

**Cause:** Only the destination stored the id of a running move.

**Fix:** `Record::started_moves` lists it. The owner stores it before it admits the move, and every exchange passes it
to the other members, across generations. An owner refuses a seed with such an id, and accepts its abort. The id is
forgotten only if the owner reached neither other member before it failed.

**Cost:** One more record write on each member per move. Appended fields in the record, the exchange and the status.

**Test:** `EndedMove.IdOfAnUnfinishedMoveIsRefusedByEveryLaterOwner` and `NewOwnerAbortsAMoveWhoseDestinationIsStopped`.
