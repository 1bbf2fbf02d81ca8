/* Many IPv4 datagrams in one system call, for udp.py, which does without if this is not built. Linux only.
 *
 * What strangers send is copied, up to the length that the caller gives, and never looked at. The sockets do not
 * block, so the interpreter's lock is kept, and it guards the static buffers. Only a long send, which uses none of
 * those, lets the workers run meanwhile.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <arpa/inet.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <time.h>

#ifndef UDP_GRO /* which glibc has named since 2.30 */
#define UDP_GRO 104
#endif

enum {
    READ_AT_ONCE = 16,     /* messages in one call, each of which may hold many datagrams */
    ROOM = 65536 + 1280,   /* for the longest message; the excess spreads the buffers over the cache */
    AT_ONCE = 192,         /* datagrams sent in one call */
    LONG_SEND = 64,        /* messages that take about as long as winning the interpreter's lock back */
    MOST_SEGMENTS = 44,    /* as in udp.py */
    SOURCE_BITS = 10,
    OPTIONS_ROOM = CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(struct in_pktinfo)),
    RECEIVED_OPTIONS_ROOM = OPTIONS_ROOM + CMSG_SPACE(sizeof(struct timespec)),
};

/* Spelling an address costs more than reading a datagram, so each is kept until another takes its slot. */
static struct source {
    uint64_t key;
    PyObject *spelled;
} sources[1 << SOURCE_BITS];

/* Returns a borrowed reference. */
static PyObject *spell(const struct sockaddr_in *address) {
    uint64_t key = (uint64_t)address->sin_addr.s_addr << 16 | address->sin_port;
    struct source *slot = &sources[key * 0x9E3779B97F4A7C15u >> (64 - SOURCE_BITS)];
    if (!slot->spelled || slot->key != key) {
        char text[INET_ADDRSTRLEN];
        inet_ntop(AF_INET, &address->sin_addr, text, sizeof text);
        PyObject *spelled = Py_BuildValue("si", text, ntohs(address->sin_port));
        if (!spelled)
            return NULL;
        slot->key = key;
        Py_XSETREF(slot->spelled, spelled);
    }
    return slot->spelled;
}

static const void *find_option(struct msghdr *message, int level, int type) {
    for (struct cmsghdr *each = CMSG_FIRSTHDR(message); each; each = CMSG_NXTHDR(message, each))
        if (each->cmsg_level == level && each->cmsg_type == type)
            return CMSG_DATA(each);
    return NULL;
}

static int is_ipv4_address(PyObject *packed) {
    return packed && PyBytes_Check(packed) && PyBytes_GET_SIZE(packed) == 4;
}

/* The size of each datagram in a message that the kernel has joined, or else the size of the message. */
static int datagram_size(struct mmsghdr *message) {
    const void *option = find_option(&message->msg_hdr, SOL_UDP, UDP_GRO);
    int size = 0;
    if (option)
        memcpy(&size, option, sizeof size);
    return size > 0 ? size : (int)message->msg_len;
}

/* Notes in `asked`, under the sender, the four bytes of the local address to which a message was sent. */
static int note_asked_address(PyObject *asked, struct msghdr *message) {
    const struct in_pktinfo *info = find_option(message, IPPROTO_IP, IP_PKTINFO);
    if (!info)
        return 0;
    PyObject *source = spell(message->msg_name);
    PyObject *known = source ? PyDict_GetItemWithError(asked, source) : NULL;
    if (is_ipv4_address(known) && !memcmp(PyBytes_AS_STRING(known), &info->ipi_spec_dst, 4))
        return 0;
    PyObject *local = PyErr_Occurred() ? NULL : PyBytes_FromStringAndSize((const char *)&info->ipi_spec_dst, 4);
    int failed = !local || PyDict_SetItem(asked, source, local) < 0;
    Py_XDECREF(local);
    return -failed;
}

/* Appends the datagrams of one message to `batch`, each cut to `longest`. */
static int append_datagrams(PyObject *batch, struct mmsghdr *message, int longest) {
    const char *bytes = message->msg_hdr.msg_iov->iov_base;
    int left = (int)message->msg_len, size = datagram_size(message), failed;
    do {
        size = Py_MIN(size, left);
        PyObject *datagram = PyBytes_FromStringAndSize(bytes, Py_MIN(size, longest));
        PyObject *source = datagram ? Py_XNewRef(spell(message->msg_hdr.msg_name)) : NULL;
        PyObject *pair = source ? PyTuple_Pack(2, datagram, source) : NULL;
        failed = !pair || PyList_Append(batch, pair) < 0;
        Py_XDECREF(datagram);
        Py_XDECREF(source);
        Py_XDECREF(pair);
        bytes += size;
        left -= size;
    } while (left && !failed);
    return -failed;
}

/* One moment on both clocks. A pause between the two readings can only make an arrival seem later than it was. */
struct moment {
    struct timespec wall, monotonic;
};

static struct moment read_clocks(void) {
    struct moment now;
    clock_gettime(CLOCK_REALTIME, &now.wall);
    clock_gettime(CLOCK_MONOTONIC, &now.monotonic);
    return now;
}

/* Appends to `times`, until it holds `count`, the monotonic time at which the kernel received a message. */
static int append_arrival(PyObject *times, Py_ssize_t count, struct msghdr *message, const struct moment *now) {
    const void *option = find_option(message, SOL_SOCKET, SO_TIMESTAMPNS);
    struct timespec stamp = now->wall;
    if (option)
        memcpy(&stamp, option, sizeof stamp);
    double waited = (double)(now->wall.tv_sec - stamp.tv_sec) + 1e-9 * (double)(now->wall.tv_nsec - stamp.tv_nsec);
    PyObject *at = PyFloat_FromDouble((double)now->monotonic.tv_sec + 1e-9 * (double)now->monotonic.tv_nsec - waited);
    int failed = !at;
    while (!failed && PyList_GET_SIZE(times) < count)
        failed = PyList_Append(times, at) < 0;
    Py_XDECREF(at);
    return -failed;
}

/* receive_and_measure(descriptor, enough, longest, asked, times): the waiting datagrams, each cut to `longest`, with
 * their sources; and the sum of their sizes before they were cut. Reading stops once there are `enough`. The empty
 * list `times` gets each one's time of arrival. */
static PyObject *receive(PyObject *Py_UNUSED(module), PyObject *args) {
    static char buffers[READ_AT_ONCE][ROOM];
    static _Alignas(struct cmsghdr) char controls[READ_AT_ONCE][RECEIVED_OPTIONS_ROOM];
    static struct sockaddr_in names[READ_AT_ONCE];
    static struct iovec parts[READ_AT_ONCE];
    static struct mmsghdr messages[READ_AT_ONCE];
    static int used = READ_AT_ONCE; /* messages that the kernel may have changed */
    static int joined = 1;          /* datagrams in each of those messages, on average */
    int descriptor, enough, longest;
    PyObject *asked, *times;
    if (!PyArg_ParseTuple(args, "iiiO!O!", &descriptor, &enough, &longest, &PyDict_Type, &asked, &PyList_Type, &times))
        return NULL;

    /* A collection could run Python code, and so let another thread use the buffers. */
    int was_collecting = PyGC_Disable();
    Py_ssize_t total = 0;
    PyObject *batch = PyList_New(0);
    while (batch && PyList_GET_SIZE(batch) < enough) {
        for (int i = 0; i < used; i++) {
            parts[i] = (struct iovec){buffers[i], ROOM};
            messages[i].msg_hdr = (struct msghdr){
                .msg_name = &names[i],
                .msg_namelen = sizeof names[i],
                .msg_iov = &parts[i],
                .msg_iovlen = 1,
                .msg_control = controls[i],
                .msg_controllen = sizeof controls[i],
            };
        }
        /* A batch that far exceeded `enough` would no longer fit in the processor's cache. */
        int before = (int)PyList_GET_SIZE(batch), wanted = Py_MIN((enough - before - 1) / joined + 1, READ_AT_ONCE);
        /* An error means nothing more to read, or word of an earlier datagram that did not arrive. */
        used = recvmmsg(descriptor, messages, wanted, MSG_DONTWAIT, NULL);
        struct moment now = read_clocks();
        for (int i = 0; batch && i < used; i++) {
            struct msghdr *message = &messages[i].msg_hdr;
            total += messages[i].msg_len;
            if (append_datagrams(batch, &messages[i], longest) < 0 || note_asked_address(asked, message) < 0 ||
                append_arrival(times, PyList_GET_SIZE(batch), message, &now) < 0)
                Py_CLEAR(batch);
        }
        if (batch && used > 0)
            joined = ((int)PyList_GET_SIZE(batch) - before) / used;
        if (used < wanted)
            break;
    }
    if (was_collecting)
        PyGC_Enable();
    return batch ? Py_BuildValue("Nn", batch, total) : NULL;
}

/* False unless it is a numeric IPv4 address and a port. */
static int parse(PyObject *address, struct sockaddr_in *name) {
    const char *text;
    int port;
    if (!PyTuple_Check(address) || !PyArg_ParseTuple(address, "si", &text, &port)) {
        PyErr_Clear();
        return 0;
    }
    *name = (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons((uint16_t)port)};
    return port == (uint16_t)port && inet_pton(AF_INET, text, &name->sin_addr) == 1;
}

#define DATAGRAM(pair) PyTuple_GET_ITEM(pair, 0)
#define ADDRESS(pair) PyTuple_GET_ITEM(pair, 1)

static void add_option(struct msghdr *message, int level, int type, const void *value, size_t size) {
    struct cmsghdr *option = (struct cmsghdr *)((char *)message->msg_control + message->msg_controllen);
    memset(option, 0, CMSG_SPACE(size));
    *option = (struct cmsghdr){.cmsg_len = CMSG_LEN(size), .cmsg_level = level, .cmsg_type = type};
    memcpy(CMSG_DATA(option), value, size);
    message->msg_controllen += CMSG_SPACE(size);
}

/* Sends up to AT_ONCE pairs, and appends to `unsent` those that did not leave. */
static int send_some(int descriptor, PyObject **pairs, int count, int cell_size, PyObject *asked, PyObject *only_to,
                     PyObject *unsent) {
    struct sockaddr_in names[AT_ONCE];
    struct iovec parts[AT_ONCE];
    struct mmsghdr messages[AT_ONCE];
    PyObject *owners[AT_ONCE]; /* of `parts` */
    PyObject *pending[AT_ONCE]; /* each pair's address, until the pair is in a message */
    for (int i = 0; i < count; i++)
        pending[i] = ADDRESS(pairs[i]);
    _Alignas(struct cmsghdr) char options[AT_ONCE][OPTIONS_ROOM];

    int message_count = 0, part_count = 0;
    for (int first = 0; first < count; first++) {
        PyObject *address = pending[first];
        if (!address)
            continue;
        if (!parse(address, &names[message_count])) {
            if (PyList_Append(unsent, pairs[first]) < 0)
                return -1;
            continue;
        }
        /* A neighbour's cells go as one message, which the kernel cuts up again. Another size ends the run. */
        int start = part_count, may_segment = only_to == Py_None ? 1 : PySet_Contains(only_to, address);
        if (may_segment < 0)
            return -1;
        for (int i = first; i < count && part_count - start < (may_segment ? MOST_SEGMENTS : 1); i++) {
            if (pending[i] != address)
                continue;
            Py_ssize_t size = PyBytes_GET_SIZE(DATAGRAM(pairs[i]));
            if (size == cell_size || i == first) {
                pending[i] = NULL;
                owners[part_count] = pairs[i];
                parts[part_count++] = (struct iovec){PyBytes_AS_STRING(DATAGRAM(pairs[i])), (size_t)size};
            }
            if (size != cell_size)
                break;
        }
        messages[message_count].msg_hdr = (struct msghdr){
            .msg_name = &names[message_count],
            .msg_namelen = sizeof *names,
            .msg_iov = &parts[start],
            .msg_iovlen = part_count - start,
            .msg_control = options[message_count],
        };
        struct msghdr *message = &messages[message_count++].msg_hdr;
        if (part_count - start > 1)
            add_option(message, SOL_UDP, UDP_SEGMENT, &(uint16_t){(uint16_t)cell_size}, sizeof(uint16_t));
        PyObject *local = PyDict_GET_SIZE(asked) ? PyDict_GetItem(asked, address) : NULL;
        if (is_ipv4_address(local)) {
            struct in_pktinfo info = {0};
            memcpy(&info.ipi_spec_dst, PyBytes_AS_STRING(local), 4);
            add_option(message, IPPROTO_IP, IP_PKTINFO, &info, sizeof info);
        }
    }

    for (int next = 0; next < message_count;) {
        PyThreadState *thread = message_count - next >= LONG_SEND ? PyEval_SaveThread() : NULL;
        int sent = sendmmsg(descriptor, &messages[next], message_count - next, MSG_DONTWAIT);
        if (thread)
            PyEval_RestoreThread(thread);
        if (sent > 0) {
            next += sent;
            continue;
        }
        struct msghdr *refused = &messages[next++].msg_hdr;
        for (size_t i = 0; i < refused->msg_iovlen; i++)
            if (PyList_Append(unsent, owners[refused->msg_iov - parts + i]) < 0)
                return -1;
    }
    return 0;
}

/* send(descriptor, outbox, cell_size, asked, only_to): returns what it could not send, for the caller to try, and
 * to explain. With a `cell_size` of 0, nothing is segmented, and with a set `only_to`, nothing for other addresses.
 * A datagram leaves from the address that its receiver has `asked`. */
static PyObject *send_all(PyObject *Py_UNUSED(module), PyObject *args) {
    int descriptor, cell_size;
    PyObject *outbox, *asked, *only_to = Py_None;
    if (!PyArg_ParseTuple(args, "iO!iO!|O", &descriptor, &PyList_Type, &outbox, &cell_size, &PyDict_Type, &asked,
                          &only_to))
        return NULL;
    PyObject *pairs = PyList_AsTuple(outbox); /* which nobody can change meanwhile */
    PyObject *unsent = pairs ? PyList_New(0) : NULL;
    Py_ssize_t count = unsent ? PyTuple_GET_SIZE(pairs) : 0;
    for (Py_ssize_t i = 0; unsent && i < count; i++) {
        PyObject *pair = PyTuple_GET_ITEM(pairs, i);
        if (!PyTuple_Check(pair) || PyTuple_GET_SIZE(pair) != 2 || !PyBytes_Check(DATAGRAM(pair))) {
            PyErr_SetString(PyExc_TypeError, "an outbox holds pairs of bytes and an address");
            Py_CLEAR(unsent);
        }
    }
    for (Py_ssize_t at = 0; unsent && at < count; at += AT_ONCE)
        if (send_some(descriptor, &PyTuple_GET_ITEM(pairs, at), (int)Py_MIN(count - at, AT_ONCE), cell_size, asked,
                      only_to, unsent))
            Py_CLEAR(unsent);
    Py_XDECREF(pairs);
    return unsent;
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "lanternfish.runtime._batches",
    .m_size = -1,
    .m_methods = (PyMethodDef[]){
        {"receive_and_measure", receive, METH_VARARGS, NULL}, {"send", send_all, METH_VARARGS, NULL}, {0}},
};

PyMODINIT_FUNC PyInit__batches(void) { return PyModule_Create(&definition); }
