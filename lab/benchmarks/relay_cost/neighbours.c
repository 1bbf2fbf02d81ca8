/* Plays all the neighbours of one relay, in the real link protocol, and reports what a forwarded cell cost it.
 *
 *     neighbours PORT RELAY_PID LINKS CIRCUITS MBIT TRAIN LOSS SECONDS
 *
 * Trains of cells arrive at random, and keep 50 ms queued at a relay that shapes to MBIT (if MBIT is negative, no
 * queue is kept up). With MBIT 0, 1,500 cells are always in flight. Half the circuits carry data each way, and one
 * cell in 13 goes against the data. Every returned cell is decrypted and checked. Timestamps and echoes follow
 * link/encrypted/sealed.py. It never blocks on its socket, so the relay does
 * not pay for waking it. Run it in a network namespace of its own. */
#include "cells.h"

typedef struct { Key in, out; double stamped_at; uint32_t stamp, echo; } Link;
static Link *links;
static Key (*hops)[2];
static int fd, port, link_count;
static double loss, claim_at;

static void send_train(int link, int kind, int circuit, int peeled, int count, double now) {
    static uint8_t cells[44][CELL];
    Link *l = &links[link];
    for (int i = 0; i < count; i++) {
        uint8_t *cell = cells[i], *body = cell + 16;
        uint32_t head = kind << 24 | (kind == DATA ? 2 * circuit + 2 : 0);
        double age = now - l->stamped_at;
        if (age >= 0.02 && (age >= 0.1 || now >= claim_at)) {
            if (age < 0.1) claim_at = now + 1.0 / 200;
            l->stamped_at = now, l->stamp = (uint64_t)(now * 1000) % 4096, head |= 1u << 31;
        }
        if (drand48() < loss) l->in.next++;
        memcpy(body + 4 * peeled, &now, 8), put32(body + 4 * peeled + 8, circuit);
        if (peeled) hops[circuit][0].next += drand48() < 2 * loss, seal(&hops[circuit][0], body, LAYER - 20);
        put32(cell, link + 1), put32(cell + 8, head), put32(cell + 12, l->stamp << 20 | l->echo);
        seal(&l->in, cell + 4, BODY + 8);
    }
    _Alignas(8) char control[CMSG_SPACE(sizeof(struct in_pktinfo)) + CMSG_SPACE(2)] = {0};
    struct sockaddr_in relay = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    struct msghdr m = {&relay, sizeof relay, &(struct iovec){cells, count * CELL}, 1, control, sizeof control};
    struct cmsghdr *c = CMSG_FIRSTHDR(&m);
    *c = (struct cmsghdr){CMSG_LEN(sizeof(struct in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
    ((struct in_pktinfo *)CMSG_DATA(c))->ipi_spec_dst.s_addr = address_of(link);
    c = CMSG_NXTHDR(&m, c);
    *c = (struct cmsghdr){CMSG_LEN(2), SOL_UDP, UDP_SEGMENT};
    *(uint16_t *)CMSG_DATA(c) = count > 1 ? CELL : 0;
    sendmsg(fd, &m, 0);
}

typedef struct { double at, cpu_s, user, system, wakes; } Usage;
static Usage usage(int pid) {
    Usage u = {now_s()};
    char path[64], line[512];
    clockid_t clock;
    struct timespec t;
    clock_getcpuclockid(pid, &clock), clock_gettime(clock, &t), u.cpu_s = t.tv_sec + t.tv_nsec / 1e9;
    FILE *f = fopen((sprintf(path, "/proc/%d/stat", pid), path), "r");
    if (!f || fscanf(f, "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %lf %lf", &u.user, &u.system) != 2) exit(1);
    f = freopen((sprintf(path, "/proc/%d/status", pid), path), "r", f);
    while (fgets(line, sizeof line, f)) sscanf(line, "voluntary_ctxt_switches: %lf", &u.wakes);
    return fclose(f), u;
}

int main(int, char **argv) {
    int pid = atoi(argv[2]), circuits = atoi(argv[4]), train = atoi(argv[6]), on = 1;
    double mbit = atof(argv[5]), rate = fabs(mbit) * 125000 / 1260, seconds = atof(argv[8]);
    port = atoi(argv[1]), link_count = atoi(argv[3]), loss = atof(argv[7]);
    links = calloc(link_count, sizeof *links), hops = calloc(circuits, sizeof *hops);
    for (int i = 0; i < link_count; i++) make_key(&links[i].in, LINK_IN, i, 1), make_key(&links[i].out, LINK_OUT, i, 0);
    for (int i = 0; i < circuits; i++) make_key(&hops[i][0], HOP_IN, i, 1), make_key(&hops[i][1], HOP_OUT, i, 0);
    fd = bound_socket(INADDR_ANY, port + 1), srand48(port);
    setsockopt(fd, SOL_UDP, UDP_GRO, &on, sizeof on);
    long in_flight = 0, good = 0, bad = 0, other = 0, stamped = 0;
    double began = now_s(), due = began, heard = began, waited = 0, warm_up = mbit ? 2.5 : 1;
    Usage first = {0};
    for (double now; (now = now_s()) < began + warm_up + seconds;) {
        if (!first.at && now > began + warm_up) first = usage(pid), good = bad = other = stamped = waited = 0;
        if (now > heard + 0.5) in_flight = 0, heard = now;
        for (int burst = 0; burst < 64 && (mbit ? now >= due : in_flight < 1500); burst++) {
            int circuit = lrand48() % circuits, against = drand48() < train / (train + 12.0), count = against ? 1 : train;
            int peeled = (circuit + circuit * 2 / link_count * (link_count > 2)) % 2 ^ against;
            send_train((peeled ? previous_link : next_link)(circuit, link_count), DATA, circuit, peeled, count, now);
            in_flight += count;
            if (mbit) due -= log(drand48()) * count / rate / (mbit < 0 ? 1 : in_flight < rate * 0.05 ? 1.1 : 0.85);
        }
        static uint8_t buffer[65536];
        for (ssize_t size; (size = recv(fd, buffer, sizeof buffer, MSG_DONTWAIT)) > 0;)
            for (uint8_t *cell = buffer; cell + CELL <= buffer + size; cell += CELL) {
                uint32_t link = get32(cell) - 1;
                if (link >= (uint32_t)link_count) continue; /* a handshake, for the absent directory */
                if (!open_sealed(&links[link].out, cell + 4, BODY + 8)) { bad++; continue; }
                uint32_t head = get32(cell + 8), stamp = get32(cell + 12) >> 20, circuit = (head & 0xFFFFFF) / 2 - 1;
                heard = now_s();
                if (head >> 31) stamped++, links[link].echo = stamp / 16 * 4096 + ((uint64_t)(heard * 1000) - stamp) % 4096;
                if ((head >> 24 & 15) == PING) send_train(link, PONG, 0, 0, 1, heard);
                if ((head >> 24 & 15) != DATA) { other++; continue; }
                uint8_t *body = cell + 16;
                int layered = link % 2 == 0;
                double sent;
                in_flight--;
                if ((layered && !open_sealed(&hops[circuit][1], body, LAYER - 20)) || get32(body + 4 * layered + 8) != circuit) bad++;
                else good++, memcpy(&sent, body + 4 * layered, 8), waited += heard - sent;
            }
        if (mbit) usleep(100);
    }
    Usage last = usage(pid);
    double took = last.at - first.at, cpu = last.cpu_s - first.cpu_s, system = last.system - first.system;
    printf("{\"us\": %.2f, \"mbit\": %.1f, \"load\": %.3f, \"kernel\": %.2f, \"wakes\": %.0f, \"stamped\": %.2f, \"wait_ms\": %.1f, "
           "\"other\": %.3f, \"bad\": %ld}\n", cpu * 1e6 / (good ?: 1), good * 1260 * 8e-6 / took, cpu / took,
           system / (system + last.user - first.user + 1e-9), (last.wakes - first.wakes) / took, stamped / (good + 1e-9),
           waited * 1e3 / (good ?: 1), other / (good + 1e-9), bad);
}
