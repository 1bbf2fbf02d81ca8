"""People without the program, who read the publisher's catalogue at a gateway."""

import json
import sys

from tests.promises.machines.town import Town

VISIT_S = 40  # A visitor then gives up, since the link may have lapsed with the publisher's home.
UNLISTED = "photos"  # It is seeded throughout, but is in no catalogue.

# Runs on the gateway's machine. Asks for an unlisted file, and then reads every file of a listed collection.
VISIT = """
import hashlib, json, sys, urllib.request as web
base, choice, unlisted = sys.argv[1:]
opener = web.build_opener(web.ProxyHandler({}))
def say(kind, **fields):
    print(json.dumps([kind, fields]), flush=True)
def ask(method, **params):
    body, headers = json.dumps(params).encode(), {"Content-Type": "application/json"}
    return json.load(opener.open(web.Request(f"{base}api/{method}", body, headers)))["result"]
try:
    say("unlisted", status=opener.open(f"{base}content/{unlisted}/0").status)
except web.HTTPError as refusal:
    say("unlisted", status=refusal.code)
listed = ask("search")["collections"]
link, name = map(listed[int(choice) % len(listed)].get, ("link", "name"))
for file in ask("files", id=link)["files"]:
    digest = hashlib.sha256(opener.open(f"{base}content/{link}/{file['index']}").read()).hexdigest()[:20]
    say("visited", link=link, name=name, path=file["path"], digest=digest)
"""


class Visitors(Town):
    def start_gateway(self):
        self.gateway.serve("gateway", "--listen", "127.0.0.1:7480")

    def visit_gateway(self, node, random):
        """Tries until one collection has been read whole."""
        with self.stage.task(node, "visit"):
            while True:
                self.insist(node, "catalogue", "subscribe", self.catalogue, to_daemon=True)
                url = self.stage.until(lambda: node.said("ready"))[0]["gateway"]
                script = sys.executable, "-c", VISIT, url, random.randrange(100), self.links[UNLISTED]
                with node.browser:
                    visit = node.host.run(["timeout", VISIT_S, *script])
                for kind, fields in map(json.loads, visit.stdout.splitlines()):
                    self.stage.note(kind, node=node.name, **fields)
                self.stage.note("left", node=node.name, status=visit.returncode, why=visit.stderr[-200:])
                self.stage.sleep(4)
                if not visit.returncode:
                    return
