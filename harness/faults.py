"""Applies a workload's faults to the links and to the servers of this machine."""

import threading
import time
from collections.abc import Callable

from degradation import CPU_SAMPLE_S, Degradation
from layout import Node
from links import Links, get_pair
from progress import print_progress
from servers import Servers
from workload import Fault, Workload


class FaultInjector:
    """Create it before the servers start."""

    LEAD_S = CPU_SAMPLE_S + 1

    def __init__(self, workload: Workload, network: Links, servers: Servers) -> None:
        # Both go into run.json.
        self.applied_faults: list[dict[str, object]] = []
        self.description: dict[str, object] = {}
        self._workload = workload
        self._network = network
        self._servers = servers
        self._restart_threads: list[threading.Thread] = []
        self._stop_event = threading.Event()
        self._degradations = {
            node: Degradation(servers.deployment.get_data_directory(node)) for node in servers.nodes
        }
        for fault in workload.faults:
            if fault.action == "slow-disk" and (node := self._find_local_broker(fault)):
                servers.command_prefixes[node] = self._degradations[node].prepare_slow_disk()

    def prepare_schedule(self, start_epoch_s: float) -> None:
        """Call it at least LEAD_S before the window starts at start_epoch_s."""
        for fault in self._workload.faults:
            if fault.action == "throttle-broker" and (node := self._find_local_broker(fault)):
                delay_s = start_epoch_s + fault.second - self.LEAD_S - time.time()
                timer = threading.Timer(delay_s, self._measure_needed_cores, [node])
                timer.daemon = True
                timer.start()

    def apply_schedule(self, start_epoch_s: float, wait_until: Callable[[float], None]) -> None:
        """Returns at the end of the window."""
        for fault in self._workload.faults:
            wait_until(start_epoch_s + fault.second)
            print_progress(" ".join([">>>", fault.action, *fault.arguments]))
            self._apply_fault(fault)
        wait_until(start_epoch_s + self._workload.get_number("duration.s"))

    def stop_background_faults(self) -> None:
        for degradation in self._degradations.values():
            degradation.recover_broker()
        self._stop_event.set()
        for thread in self._restart_threads:
            thread.join()

    def remove_faults(self) -> None:
        self._network.loss_percent = self._workload.get_number("loss.percent")
        self._network.loss_percent_by_host.clear()
        self._network.rtt_ms.update(self._network.base_rtt_ms)
        self._network.heal_links()
        self.stop_background_faults()
        self._servers.start_all()

    def _apply_fault(self, fault: Fault) -> None:
        start_epoch_ms = int(time.time() * 1000)
        self._change_links(fault)
        end_epoch_ms = int(time.time() * 1000) + 1
        self._change_servers(fault)
        self.applied_faults.append(
            {
                "action": fault.action,
                "arguments": fault.arguments,
                "start_epoch_ms": start_epoch_ms,
                "end_epoch_ms": end_epoch_ms,
            }
        )

    def _get_broker(self, fault: Fault) -> Node:
        region, index, *_ = fault.arguments
        return self._servers.layout.get_node(region, str(int(index)))

    def _find_local_broker(self, fault: Fault) -> Node | None:
        node = self._get_broker(fault)
        return node if node in self._servers.nodes else None

    def _measure_needed_cores(self, node: Node) -> None:
        self._degradations[node].measure_needed_cores(self._servers.get_pid(node))

    def _set_broker_loss(self, fault: Fault, percent: float) -> None:
        self._network.loss_percent_by_host[self._get_broker(fault).host] = percent
        self._network.apply_links()

    def _change_links(self, fault: Fault) -> None:
        match [fault.action, *fault.arguments]:
            case ["isolate" | "kill-region", region]:
                self._network.isolate_region(region)
            case ["start-region", region]:
                self._network.heal_links(region)
            case ["cut", first, second]:
                self._network.cut_links([(first, second), (second, first)])
            case ["cut-one-way", source, destination]:
                self._network.cut_links([(source, destination)])
            case ["heal"]:
                self._network.rtt_ms.update(self._network.base_rtt_ms)
                self._network.heal_links()
            case ["loss", percent]:
                self._network.loss_percent = float(percent)
                self._network.apply_links()
            case ["rtt", first, second, rtt_ms]:
                self._network.rtt_ms[get_pair(first, second)] = float(rtt_ms)
                self._network.apply_links()
            case ["drop-packets", _, _, percent]:
                self._set_broker_loss(fault, float(percent))
            case ["silence-broker", _, _]:
                self._set_broker_loss(fault, 100)
            case ["recover-broker", _, _]:
                self._set_broker_loss(fault, 0)

    def _change_servers(self, fault: Fault) -> None:
        if fault.action == "rolling-restart":
            self._restart_threads.append(threading.Thread(target=self._run_rolling_restart))
            self._restart_threads[-1].start()
        elif fault.action.endswith("-region"):
            for node in self._servers.nodes:
                if node.region == fault.arguments[0]:
                    self._change_node(node, fault.action.replace("-region", "-broker"), [])
        elif fault.action.endswith(("-broker", "-disk")):
            if broker := self._find_local_broker(fault):
                self._change_node(broker, fault.action, [*map(float, fault.arguments[2:])])

    def _change_node(self, node: Node, action: str, values: list[float]) -> None:
        servers, degradation = self._servers, self._degradations[node]
        match action:
            case "kill-broker":
                servers.kill_node(node)
            case "start-broker":
                servers.start_node(node)
            case "pause-broker":
                servers.pause_node(node)
            case "resume-broker":
                servers.resume_node(node)
            case "wipe-broker":
                servers.wipe_node(node)
            case "snapshot-broker":
                servers.snapshot_node(node)
            case "restore-broker":
                servers.restore_node(node)
            case "throttle-broker":
                degradation.throttle_cpu(servers.get_pid(node), *values)
            case "flap-broker":
                degradation.pause_repeatedly(servers.get_pid(node), *values)
            case "slow-disk":
                degradation.set_write_delay(*values)
            case "fill-disk":
                degradation.fill_disk()
            case "recover-broker":
                degradation.recover_broker()

    def _run_rolling_restart(self) -> None:
        start_s = time.monotonic()
        interval_s = self._workload.get_number("rolling.restart.interval.s")
        count = self._servers.restart_all(interval_s, self._stop_event)
        node_count = len(self._servers.nodes)
        self.description["rolling_restart"] = (
            f"{count} of {node_count} nodes in {time.monotonic() - start_s:.0f} s"
        )
