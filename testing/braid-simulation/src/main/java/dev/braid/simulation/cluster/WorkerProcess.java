package dev.braid.simulation.cluster;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.schema.SchemaCache;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.worker.WorkerAgent;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.storage.SimulatedDisk;
import dev.braid.state.store.StoreResources;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One start of a worker: the production {@link WorkerAgent} on its thread, and the event loops. */
public final class WorkerProcess {
  private final SimulatedProcess process;
  private final SimulatedThread heartbeatThread;
  private final SimulatedDisk disk;
  private final MemoryBudget memory;
  private final SchemaCache schemaCache;
  private final ChunkBudget chunkBudget = new ChunkBudget(3, 4);
  private final StoreResources storeResources;
  private final List<WorkerLoop> loops = new ArrayList<>();
  private final SimulatedProber prober;
  private final WorkerAgent agent;

  WorkerProcess(
      SimulatedCluster cluster, NodeInfo node, SimulatedProcess process, SimulatedDisk disk) {
    this.process = process;
    this.disk = disk;
    heartbeatThread = process.startThread("heartbeat");
    memory = cluster.getLimits().createMemoryBudget();
    schemaCache = new SchemaCache(memory);
    storeResources =
        new StoreResources(cluster.getLimits().store(), memory.getPool(MemoryArea.STATE), disk);
    prober = new SimulatedProber(cluster, this);
    agent =
        new WorkerAgent(
            cluster.createControlEnvironment(heartbeatThread),
            node,
            cluster.getShape().loopCount(),
            cluster.listCoordinatorMachines(),
            storeResources,
            prober,
            (loop, assignment) -> loops.get(loop).postAssignment(assignment));
    for (int index = 0; index < cluster.getShape().loopCount(); index++) {
      loops.add(new WorkerLoop(cluster, this, index));
    }
    heartbeatThread.startStepping(agent::step);
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public String getMachine() {
    return process.getMachine();
  }

  public SimulatedThread getHeartbeatThread() {
    return heartbeatThread;
  }

  public List<WorkerLoop> getLoops() {
    return Collections.unmodifiableList(loops);
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  SchemaCache getSchemaCache() {
    return schemaCache;
  }

  public MemoryBudget getMemory() {
    return memory;
  }

  ChunkBudget getChunkBudget() {
    return chunkBudget;
  }

  public StoreResources getStoreResources() {
    return storeResources;
  }

  public boolean isReady() {
    return process.isAlive() && agent.isReady();
  }

  /** Returns the message that this process has given its exit watcher, or null. */
  public byte @Nullable [] getExitReport() {
    return agent.encodeExitReport();
  }

  /** Runs {@code action} on the heartbeat thread, unless the process crashes first. */
  public void callAgent(Consumer<WorkerAgent> action) {
    heartbeatThread.post(() -> action.accept(agent));
  }

  /** Makes this worker a client of the broker that gets the requests of {@code taskName}. */
  public void addBroker(String taskName) {
    prober.addBroker(taskName);
  }

  SimulatedProber getProber() {
    return prober;
  }
}
