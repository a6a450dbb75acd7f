import org.flywaydb.core.Flyway;

// Runs Flyway on a directory of migrations, up to a version.
public class Migrate {
    public static void main(String[] arguments) {
        Flyway flyway = Flyway.configure()
                .dataSource(System.getenv("JDBC_URL"), "ledgerline", "")
                .locations("filesystem:" + arguments[0])
                .baselineOnMigrate(true).baselineVersion("0")
                .target(arguments[1])
                .load();
        flyway.migrate();
        flyway.validate();
    }
}
