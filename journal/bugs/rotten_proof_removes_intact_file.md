# One bad bit in the ledger took an intact file out of its folder

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `rotten_proof_removes_intact_file`, `get --seed` moved the last copy of an intact recording aside,
and could not bring it back.

**Cause.** A piece that failed verification was taken for damaged, although its stored proof can rot too.

**Fix.** Before a piece of a complete file is dropped, the whole file is hashed. If it matches its root, its proofs are
rebuilt and nothing moves.

**Test.** In `tests/store/test_place.py`: `test_a_rotten_proof_is_rebuilt_from_the_intact_file`.

**Cost.** A damaged large file is read once more before it is repaired.
