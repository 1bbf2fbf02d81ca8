"""Where the bytes of a cell go, from the outside in. These are protocol constants, not tuning."""

TAG = 16
COUNTER = 4

# Every IPv6 path carries packets of this size, and mobile and tunnelled lines often no more.
MTU = 1280

# The UDP payload of every datagram: what the IPv6 and UDP headers leave.
CELL = MTU - 40 - 8

# Outside a link's encryption: the receiver's index and a counter.
# Inside: the kind (1), the circuit (3) and the delay report (4).
BODY = CELL - (4 + COUNTER + TAG) - 8

HOPS = 3
LAYER = COUNTER + TAG

# What a user and the last hop of its circuit say to each other, after a command byte.
PAYLOAD = BODY - HOPS * LAYER - 1

# What the transport carries from seeder to downloader, after its own encryption and 4 bytes of framing.
MESSAGE = PAYLOAD - (COUNTER + TAG) - 4

# The content in one message, after its type (1) and position (4).
CHUNK = MESSAGE - 5

# A chunk's position has one byte for its place in the parcel.
MAX_PARCEL = 256 * CHUNK
