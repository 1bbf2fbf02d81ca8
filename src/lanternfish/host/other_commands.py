"""What a node must agree on with the other commands that run in its home at the same time."""

from collections.abc import Collection


class OtherCommands:
    """The interface to the other processes that use a node's home. This base class stands for none.

    Unlike the rest of a host's services, these calls take effect before they return, because a datagram that
    has been sent to the wrong relay cannot be taken back. They are for rare decisions, and never raise.
    """

    may_exist = False

    def compare_and_save(self, key: str, value: bytes) -> bytes | None:
        """Saves a value, unless another command has saved one that this node has not seen.

        Returns whichever value is now saved, or None if nothing could be saved at once.
        """
        return None

    def hold(self, names: Collection[str]) -> bool:
        """Shows the other commands that this one holds these names, until it releases them or ends.

        Returns False if names cannot be shown. The caller must then release them, and not act on them.
        """
        return True

    def release(self, names: Collection[str]) -> None:
        """Withdraws names that were passed to `hold`."""

    def hold_any(self, names: Collection[str]) -> bool:
        """Whether a running command other than this one holds any of these names, or may do so."""
        return False

    def former_guards(self) -> list[bytes]:
        """Returns the relays that were noted in this home's place, even before it was emptied or restored."""
        return []

    def note_former_guard(self, relay_id: bytes) -> None:
        """Notes, outside the home if that is possible, that it is about to seed through a relay."""
