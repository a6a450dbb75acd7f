import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Uses the JDBC driver on the schema of library.sql, and prints all that it is told. */
public class Metadata {
    public static void main(String[] args) throws Exception {
        try (Connection connection = DriverManager.getConnection(System.getenv("JDBC_URL"))) {
            describe(connection.getMetaData());
            use(connection);
        }
    }

    static void describe(DatabaseMetaData meta) throws SQLException {
        System.out.println(meta.getDatabaseProductName() + " " + meta.getDatabaseMajorVersion() + " " + meta.getUserName());
        System.out.println(meta.getMaxColumnNameLength() + " " + meta.getMaxColumnsInIndex() + " " + meta.getDefaultTransactionIsolation());
        System.out.println(Arrays.asList(meta.getSQLKeywords().split(",")).containsAll(List.of("ilike", "vacuum")));
        print("schemas", meta.getSchemas());
        print("tables", meta.getTables(null, "public", "%", new String[] {"TABLE", "VIEW", "SEQUENCE", "INDEX"}));
        for (String table : List.of("authors", "books", "loans", "notes")) {
            print("columns", meta.getColumns(null, "public", table, "%"));
            print("primary key", meta.getPrimaryKeys(null, "public", table));
            print("indexes", meta.getIndexInfo(null, "public", table, false, true), "CARDINALITY", "PAGES");
            print("imported keys", meta.getImportedKeys(null, "public", table));
            print("exported keys", meta.getExportedKeys(null, "public", table));
            print("row identifier", meta.getBestRowIdentifier(null, "public", table, DatabaseMetaData.bestRowSession, false));
            print("privileges", meta.getTablePrivileges(null, "public", table));
            print("column privileges", meta.getColumnPrivileges(null, "public", table, "id"));
        }
        print("functions", meta.getFunctions(null, "public", "%"));
        print("procedures", meta.getProcedures(null, "public", "%"));
        print("function columns", meta.getFunctionColumns(null, "public", "%", "%"));
        print("user types", meta.getUDTs(null, "public", "%", new int[] {Types.DISTINCT}));
        print("client properties", meta.getClientInfoProperties());
        System.out.println(column(meta.getCatalogs(), "TABLE_CAT").contains("ledgerline"));
        System.out.println(column(meta.getTypeInfo(), "TYPE_NAME").containsAll(List.of("int4", "_text", "uuid", "serial")));
    }

    static void use(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        String insert = "INSERT INTO books (author, title, price, tags, added, code) VALUES (1, ?, ?, ?, ?, ?)";
        try (PreparedStatement statement = connection.prepareStatement(insert, new String[] {"title"})) {
            for (int i = 0; i < 8; i++) { // the driver names a statement and turns to the binary format at the fifth run
                statement.setString(1, "volume " + i);
                statement.setBigDecimal(2, BigDecimal.valueOf(150 * i, 2));
                statement.setArray(3, connection.createArrayOf("text", new String[] {"a", null}));
                statement.setTimestamp(4, new Timestamp(1_700_000_000_123L));
                statement.setObject(5, new UUID(1, i));
                statement.addBatch();
            }
            statement.executeBatch();
            print("generated", statement.getGeneratedKeys());
        }
        Savepoint savepoint = connection.setSavepoint();
        try (Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO authors VALUES (1, 'again')");
        } catch (SQLException duplicate) {
            System.out.println(duplicate.getSQLState());
            connection.rollback(savepoint);
        }
        try (PreparedStatement query = connection.prepareStatement("SELECT id, title, price, tags, added, code FROM books WHERE price < ? ORDER BY title")) {
            query.setFetchSize(3);
            for (int i = 0; i < 7; i++) {
                query.setInt(1, i);
                print("books", query.executeQuery(), "id");
            }
            ResultSetMetaData columns = query.getMetaData();
            for (int i = 1; i <= columns.getColumnCount(); i++) {
                System.out.println(columns.getTableName(i) + "." + columns.getColumnName(i) + " " + columns.getColumnTypeName(i) + " "
                    + columns.getPrecision(i) + " " + columns.isNullable(i) + " " + columns.isAutoIncrement(i));
            }
        }
        connection.commit();
        System.out.println(connection.getSchema() + " " + connection.isValid(60));
    }

    static void print(String title, ResultSet rows, String... ignored) throws SQLException {
        System.out.println("-- " + title);
        while (rows.next()) {
            StringJoiner line = new StringJoiner(" | ");
            for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                if (!List.of(ignored).contains(rows.getMetaData().getColumnLabel(i))) {
                    line.add(rows.getString(i));
                }
            }
            System.out.println(line);
        }
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(name));
        }
        return values;
    }
}
