from lanternfish.wire import Address

def receive_and_measure(
    descriptor: int, most: int, longest: int, asked: dict[Address, bytes], times: list[float], /
) -> tuple[list[tuple[bytes, Address]], int]: ...
def send(
    descriptor: int,
    outbox: list[tuple[bytes, Address]],
    cell_size: int,
    asked: dict[Address, bytes],
    only_to: set[Address] | None = None,
    /,
) -> list[tuple[bytes, Address]]: ...
