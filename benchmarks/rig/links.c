// The network between local nodes: each node's way out has a rate, a queue and a delay. links.py routes their packets here.
// The kernel's own shapers won't do, since a sender feels a queue on its own machine and doesn't fill it.
//
// Each line of input sets: MBIT QUEUE_MS ONE_WAY_MS LEAST_PERCENT INTO. It ends with its input.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { NODES = 256, MTU = 9000, SOURCE_NODE_AT = 15, DESTINATION_NODE_AT = 19, READS_IN_A_TURN = 32 };
static const double CHANGE_SECONDS = 0.05;

struct packet {
    struct packet *next;
    double due;
    int length;
    unsigned char bytes[MTU];
};

static struct link {
    struct packet *first, *last;
    double busy_until, part, part_until;
} links[NODES];

static double mbit = 1e5, queue_ms = 100, one_way_ms, least_percent = 100;
static int into, highest_node;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// With INTO, all that goes to that node shares link 0, and nothing else is capped.
static void admit(struct packet *packet) {
    int node = packet->bytes[DESTINATION_NODE_AT] == into ? 0 : packet->bytes[SOURCE_NODE_AT];
    struct link *link = &links[node];
    double arrived = now(), starts = link->busy_until > arrived ? link->busy_until : arrived;
    if (starts - arrived > queue_ms / 1e3) {
        free(packet);
        return;
    }
    if (starts >= link->part_until) {
        link->part = (least_percent + (100 - least_percent) * drand48()) / 100;
        link->part_until = starts + CHANGE_SECONDS;
    }
    link->busy_until = starts + (into && node ? 0 : packet->length * 8 / (mbit * 1e6 * link->part));
    packet->due = link->busy_until + one_way_ms / 1e3;
    packet->next = NULL;
    *(link->first ? &link->last->next : &link->first) = packet;
    link->last = packet;
    highest_node = node > highest_node ? node : highest_node;
}

// Returns the seconds until the next packet is due.
static double deliver(int tunnel) {
    double next = now() + 1;
    for (struct link *link = links; link <= links + highest_node; link++) {
        while (link->first && link->first->due <= now()) {
            struct packet *packet = link->first;
            link->first = packet->next;
            if (write(tunnel, packet->bytes, packet->length) < 0) perror("links");
            free(packet);
        }
        if (link->first && link->first->due < next) next = link->first->due;
    }
    return next - now();
}

int main(int, char **arguments) {
    int tunnel = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    snprintf(request.ifr_name, IFNAMSIZ, "%s", arguments[1]);
    if (ioctl(tunnel, TUNSETIFF, &request)) return perror("links"), 1;
    prctl(PR_SET_TIMERSLACK, 1);
    setbuf(stdin, NULL);
    for (struct pollfd inputs[] = {{STDIN_FILENO, POLLIN}, {tunnel, POLLIN}};;) {
        double seconds = deliver(tunnel);
        ppoll(inputs, 2, &(struct timespec){0, seconds > 0 ? seconds * 0.999e9 : 0}, NULL);
        if (inputs[0].revents && scanf("%lf %lf %lf %lf %d%*c", &mbit, &queue_ms, &one_way_ms, &least_percent, &into) != 5) return 0;
        for (int i = 0; inputs[1].revents && i < READS_IN_A_TURN; i++) {
            struct packet *packet = malloc(sizeof *packet);
            if ((packet->length = read(tunnel, packet->bytes, MTU)) <= DESTINATION_NODE_AT) {
                free(packet);
                break;
            }
            admit(packet);
        }
    }
}
