// How relays' uplinks and users' lines are shared among circuits, and the load that relays then report.
#pragma once
#include <queue>
#include <span>
#include <utility>

#include "network.h"

const double ACKS_AND_WASTE = 1.04;

struct Flow {
  User* user;
  Circuit* circuit;
  // Each link that it crosses, with the cells there for each chunk delivered.
  array<pair<int, double>, HOPS + 2> crossed;
  size_t length = 0;
  int held_by = -1;  // a link, unless its own pace is the limit
  bool is_fixed = false;

  span<pair<int, double>> links() { return {crossed.data(), length}; }
};

// Links are numbered: the relays, then all relays as one, and then each user's uplink and downlink.
inline int all_relays() { return relays.size(); }
inline int uplink(int user) { return relays.size() + 1 + 2 * user; }
inline int downlink(int user) { return uplink(user) + 1; }

inline Flow flow_of(User& user, Circuit& circuit) {
  Flow flow{&user, &circuit, {}};
  double cost = ACKS_AND_WASTE;
  flow.crossed[flow.length++] = {downlink(&user - users.data()), cost};
  for (int relay : circuit.hop)
    if (relay >= 0) flow.crossed[flow.length++] = {SETTING(one_relay) && works(relay) ? all_relays() : relay, cost /= SURVIVES};
  flow.crossed[flow.length++] = {uplink(user.peers[circuit.peer].user), cost / SURVIVES};
  return flow;
}

inline double room_of(int link) {
  if (link < all_relays()) return relays[link].capacity;
  if (link == all_relays()) return accumulate(relays.begin(), relays.end(), 0., [](double sum, Relay& relay) { return sum + relay.capacity; });
  const User& user = users[(link - uplink(0)) / 2];
  return ((link - uplink(0)) % 2 ? user.down : user.up) * CELLS_PER_MBIT * USABLE;
}

// Weighted max-min fairness, by progressive filling. Sets every flow's rate, and notes whose uplink is full.
inline void share_links(vector<Flow>& flows) {
  struct Link {
    double room, load;
    vector<Flow*> flows;
  };
  static vector<Link> links(uplink(users.size()));
  vector<int> used;
  vector<pair<double, Flow*>> paces;
  for (auto& flow : flows) {
    for (auto [id, cost] : flow.links()) {
      Link& link = links[id];
      if (link.flows.empty()) used.push_back(id), link.room = room_of(id), link.load = 0;
      link.load += cost * flow.circuit->weight;
      link.flows.push_back(&flow);
    }
    paces.push_back({flow.circuit->pace / flow.circuit->weight, &flow});
  }
  ranges::sort(paces);
  priority_queue<pair<double, int>, vector<pair<double, int>>, greater<>> fullest;
  for (int id : used) fullest.push({links[id].room / links[id].load, id});
  auto fix = [&](Flow& flow, double level, int held_by) {
    if (exchange(flow.is_fixed, true)) return;
    Circuit& circuit = *flow.circuit;
    flow.held_by = held_by;
    circuit.rate = max(0., level * circuit.weight);
    for (auto [id, cost] : flow.links()) links[id].room -= cost * circuit.rate, links[id].load -= cost * circuit.weight;
  };
  for (size_t next = 0; next < paces.size();) {
    if (fullest.empty() || paces[next].first <= fullest.top().first) {
      fix(*paces[next].second, paces[next].first, -1);
      next++;
      continue;
    }
    auto [level, id] = fullest.top();
    fullest.pop();
    if (links[id].load < 1e-9) continue;
    if (double risen = links[id].room / links[id].load; risen > level * 1.001 + 1e-9)
      fullest.push({risen, id});
    else
      for (Flow* flow : links[id].flows) fix(*flow, level, id);
  }
  for (int id : used) {
    links[id].flows.clear();
    if (int line = id - uplink(0); line >= 0 && line % 2 == 0 && links[id].room < .05 * room_of(id))
      users[line / 2].full_until = now + SETTING(step) + 5;
  }
}

// relay/load.py
inline void measure_loads(vector<Flow>& flows) {
  vector<double> relayed(relays.size()), own(relays.size());
  vector<vector<pair<int, double>>> by_user(relays.size());
  for (auto& relay : relays) relay.flows = relay.sent = 0;
  for (auto& flow : flows) {
    Circuit& circuit = *flow.circuit;
    double cells = 1.1 * circuit.rate, acks = 1 + cells / 20, weight = cells / sqrt(cells + 8) + acks / sqrt(acks + 8);
    for (int place = 0; place < HOPS && circuit.hop[place] >= 0; place++) {
      int id = circuit.hop[place];
      relays[id].sent += circuit.rate * flow.crossed[1 + place].second;
      if (place == GUARD || place == SEED_GUARD)
        by_user[id].push_back({place == GUARD ? flow.user - users.data() : flow.user->peers[circuit.peer].user, weight});
      else
        relayed[id] += weight, relays[id].flows += min(1., cells / 2) + min(1., acks / 2);
    }
  }
  for (size_t id = 0; id < relays.size(); id++) {
    Relay& relay = relays[id];
    auto& weights = by_user[id];
    ranges::sort(weights);
    for (size_t next = 0; next < weights.size();) {
      double weight = 0;
      for (int user = weights[next].first; next < weights.size() && weights[next].first == user; next++) weight += weights[next].second;
      own[id] += min(weight, 50 + 2 * relay.mean_weight);
    }
    follow(relay.mean_flows, relay.flows, 10);
    follow(relay.mean_weight, relayed[id], 10);
    follow(relay.mean_users, own[id], 10);
    if (fmod(now, 5) == 0) {
      relay.users_weight = relay.mean_users * exp(.2 * normal());
      relay.weight_per_flow = (relay.mean_weight + 4) / (relay.mean_flows + 1);
    }
    double room = pow(max(1., relay.capacity) / (4 + relay.users_weight + relay.flows * relay.weight_per_flow), 2);
    relay.load_class = clamp(ceil(2 * log2(512 / room)), 0., 15.);
  }
}
