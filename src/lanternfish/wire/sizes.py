"""The size in bytes of each layer of a cell, from the outside in. The protocol fixes these values."""

AEAD_TAG_SIZE = 16  # The AES-GCM authentication tag.
NONCE_COUNTER_SIZE = 4  # The low bytes of a cell's number, from which the receiver reconstructs the nonce.

# Every IPv6 path can carry packets of this size, and mobile and tunnelled paths often carry nothing larger.
MTU = 1280

# A cell is the UDP payload of one datagram: the MTU less the IPv6 and UDP headers.
CELL_SIZE = MTU - 40 - 8

# The body is what remains of a cell after the link layer's overhead. The link layer adds the receiver's index
# (4 bytes), a counter and an authentication tag, and encrypts a header that holds the cell's kind (1), the
# circuit ID (3) and the delay report (4).
CELL_BODY_SIZE = CELL_SIZE - (4 + NONCE_COUNTER_SIZE + AEAD_TAG_SIZE) - 8

HOPS_PER_CIRCUIT = 3
# Only the hops after the guard have an onion layer. The link to the guard already is one.
ONION_LAYERS = HOPS_PER_CIRCUIT - 1
ONION_LAYER_OVERHEAD = NONCE_COUNTER_SIZE + AEAD_TAG_SIZE  # The overhead of one layer of onion encryption.

# The payload that a user and the last hop of its circuit exchange, after the onion layers and a command byte.
CIRCUIT_PAYLOAD_SIZE = CELL_BODY_SIZE - ONION_LAYERS * ONION_LAYER_OVERHEAD - 1

# The message that the transport carries from seeder to downloader, after end-to-end encryption and a 4-byte
# frame header.
TRANSPORT_MESSAGE_SIZE = CIRCUIT_PAYLOAD_SIZE - (NONCE_COUNTER_SIZE + AEAD_TAG_SIZE) - 4

# A chunk is the data in one message, after the message's type (1 byte) and the chunk's position (4 bytes).
CHUNK_SIZE = TRANSPORT_MESSAGE_SIZE - 5

# A parcel (a piece with its hashes) has at most 256 chunks, because a chunk's index within the parcel is one
# byte.
MAX_PARCEL_BYTES = 256 * CHUNK_SIZE

# A chunk of a packed parcel begins with the packing's label: its count of chunks (1 byte), and a short hash.
PACKING_LABEL_SIZE = 6
PACKED_CHUNK_SIZE = CHUNK_SIZE - PACKING_LABEL_SIZE
