# Two hostile authorities of five could stop every new list

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** One hostile authority gave its vote only to another, which passed it to one honest authority at the
last moment of the second step. That authority counted the vote and the other two did not, so no list had three
signatures, in any period.

**Cause.** Two steps of broadcast tolerate one faulty member, but a network may have up to nine authorities.

**Fix.** With five or more authorities, every other period has a leader while a list is overdue. The leader's signature
names the votes that it merged, and the others sign the same merge. Leaders take turns. A hostile leader can only leave
votes out, which counts as those authorities' voting for no change.

**Test.** `test_two_hostile_authorities_of_five_cannot_stop_the_lists`.

**Cost.** Under this attack, lists come every two to six periods with five authorities. After an outage, an absent leader
costs one more period. Earlier releases do not follow a leader, so a mixed set may sign only in the periods between.
Nothing changes for four authorities or fewer.

**Failed attempts.** Two designs were rejected unbuilt. A further step for each possible liar does not fit in a testing
network's period. Ignoring authors whose votes came late fails because the honest authorities need not agree on who they are.
