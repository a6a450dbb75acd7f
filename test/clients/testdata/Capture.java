import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.FileReader;
import java.util.Properties;

// Runs Debezium's engine with a file of properties, and prints each change until its input ends.
public class Capture {
    public static void main(String[] args) throws Exception {
        Properties properties = new Properties();
        properties.load(new FileReader(args[0]));
        var engine = DebeziumEngine.create(Json.class).using(properties)
            .using((boolean ok, String message, Throwable error) -> {
                if (!ok) {
                    error.printStackTrace();
                    Runtime.getRuntime().halt(1);
                }
            })
            .notifying(event -> System.out.println(event.value())).build();
        Thread thread = new Thread(engine);
        thread.start();
        System.in.readAllBytes();
        engine.close();
        thread.join();
        System.exit(0);
    }
}
